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
