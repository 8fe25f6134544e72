use harrow_base::radio::{Band, Preamble};
use harrow_daemon::settings::Settings;
use harrow_radio::Plan;
use harrow_radio::kiss::Port;

#[test]
fn the_shipped_settings_can_be_read_and_use_the_eu868_plan() {
    let relay: Settings = toml::from_str(include_str!("../../../deploy/relay/settings.toml")).unwrap();
    let handset: Settings = toml::from_str(include_str!("../../../deploy/handset/settings.toml")).unwrap();
    assert_eq!([&relay.plan, &handset.plan], [&Plan::eu868(); 2]);
    assert_eq!((relay.clock, relay.clock.speed), (handset.clock, 1.0));
    assert!(!relay.relay.unwrap().fault_tests);
    assert_eq!(handset.handset.unwrap().modem, Port::Serial("/dev/ttyACM0".into()));
}

#[test]
fn an_example_whose_start_was_left_as_it_is_is_refused_by_that_settings_name() {
    for example in [
        include_str!("../../../deploy/relay/settings.toml"),
        include_str!("../../../deploy/handset/settings.toml"),
    ] {
        let mut settings: Settings = toml::from_str(example).unwrap();
        assert!(settings.check_start().unwrap_err().to_string().starts_with("clock.start_unix_s"));
        settings.clock.start_unix_s = 1_798_761_600;
        settings.check_start().unwrap();
    }
}

#[test]
fn settings_that_would_pass_the_duty_cycle_are_refused() {
    let shipped = include_str!("../../../deploy/handset/settings.toml");
    let check =
        |text: &str, band| toml::from_str::<Settings>(text).unwrap().check(band).map_err(|it| it.to_string());
    let long = Band { preamble_symbols: Preamble::MESHCORE, ..Band::EU868 };
    let rebuilt = shipped.replace("= [32, 32, 16, 16]", "= [8, 8, 8, 8]");
    assert_eq!(
        [check(shipped, &long), check(&rebuilt, &long), check(&rebuilt, &Band::EU868)],
        [Ok(()), Ok(()), Ok(())]
    );

    let fast = rebuilt.replace("[clock]", "[clock]\nspeed = 2.0");
    let uneven =
        rebuilt.replace("[clock]", "[clock]\nslowdown = { after_s = 0, length_s = 9, factor = 0.5 }");
    for (text, field) in [
        (shipped, "handset.modem_preamble_symbols"),
        (&shipped.replace("modem_preamble_symbols =", "# "), "handset.modem_preamble_symbols"),
        (&fast, "clock.speed"),
        (&uneven, "clock.slowdown"),
        (&rebuilt.replace("power_dbm = 14", "power_dbm = 22"), "plan.power_dbm"),
    ] {
        assert!(check(text, &Band::EU868).unwrap_err().starts_with(field), "{field}");
    }
    assert_eq!(check(&fast.replace("region = \"eu868\"", "region = \"simulated\""), &Band::EU868), Ok(()));
}

#[test]
fn a_relay_whose_forwarder_cannot_go_low_enough_for_its_antenna_is_refused() {
    let shipped = include_str!("../../../deploy/relay/settings.toml");
    let mut settings: Settings = toml::from_str(&shipped.replace("power_min_dbm = 12", "")).unwrap();
    settings.plan.power_dbm = 10;
    settings.check(&Band::EU868).unwrap();
    settings.plan.antenna_gain_dbi = 5.8;
    assert!(settings.check(&Band::EU868).unwrap_err().to_string().starts_with("relay.power_min_dbm"));
    settings.relay.as_mut().unwrap().power_min_dbm = 10;
    settings.check(&Band::EU868).unwrap();
}
