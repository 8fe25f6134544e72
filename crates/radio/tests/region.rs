use harrow_base::radio::Band;
use harrow_radio::{Illegal, Plan, Region};

const ONE_CHANNEL: Band = Band { channels: 1, ..Band::EU868 };

fn verdict(plan: &Plan, band: &Band) -> &'static str {
    match plan.check(band) {
        Ok(()) => "legal",
        Err(Illegal::Frequency { .. }) => "frequency",
        Err(Illegal::Power { .. }) => "power",
        Err(Illegal::DutyCycle { .. }) => "duty cycle",
        Err(Illegal::DutyWindow { .. }) => "window",
    }
}

#[test]
fn each_channel_is_held_to_its_own_sub_band() {
    use Region::{Eu433, Eu868, Simulated};
    for (region, khz, power_dbm, antenna_gain_dbi, duty_cycle, expected) in [
        (Eu868, 868_100, 14, 2.15, 0.01, "legal"),
        (Eu868, 868_100, 15, 2.15, 0.01, "power"),
        (Eu868, 868_100, 14, 5.8, 0.01, "power"),
        (Eu868, 868_100, 10, 5.8, 0.01, "legal"),
        (Eu868, 868_100, 14, f32::NAN, 0.01, "power"),
        (Eu868, 868_100, 14, 2.15, 0.011, "duty cycle"),
        (Eu868, 864_100, 14, 2.15, 0.01, "duty cycle"),
        (Eu868, 868_900, 14, 2.15, 0.01, "duty cycle"),
        (Eu868, 869_525, 27, 2.15, 0.1, "legal"),
        // The centre is inside, and the edge is in the alarms' band.
        (Eu868, 868_550, 14, 2.15, 0.01, "frequency"),
        (Eu868, 915_000, 14, 2.15, 0.01, "frequency"),
        (Eu433, 433_175, 10, 2.15, 0.1, "legal"),
        (Eu433, 433_175, 14, 2.15, 0.1, "power"),
        (Eu433, 868_100, 10, 2.15, 0.01, "frequency"),
        (Simulated, 915_000, 30, 9.0, 1.0, "legal"),
    ] {
        let plan = Plan { region, channels_hz: vec![khz * 1000], power_dbm, antenna_gain_dbi };
        assert_eq!(verdict(&plan, &Band { duty_cycle, ..ONE_CHANNEL }), expected, "{plan:?} at {duty_cycle}");
    }
}

#[test]
fn only_the_channels_in_use_count_and_the_window_must_fit_an_hour() {
    let mut plan = Plan::eu868();
    assert_eq!(verdict(&plan, &Band::EU868), "legal");
    for (duty_window_s, expected) in [(600, "legal"), (2400, "window"), (86_400, "window"), (0, "window")] {
        assert_eq!(verdict(&plan, &Band { duty_window_s, ..Band::EU868 }), expected);
    }
    plan.channels_hz[7] = 869_300_000;
    assert_eq!([verdict(&plan, &Band::EU868), verdict(&plan, &ONE_CHANNEL)], ["frequency", "legal"]);
}
