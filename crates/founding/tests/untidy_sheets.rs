//! A sheet that could be misread gives the clean sheet's members, or a refusal that names the line and the cause.

use harrow_founding::{Proposal, tables};
use rust_xlsxwriter::{Format, Formula, Workbook, Worksheet};

/// Each member's name and limit, or the refusal.
fn read(file: impl AsRef<[u8]>) -> String {
    match tables::read_members(file.as_ref(), "Harrow") {
        Ok(all) => Vec::from_iter(all.iter().map(|it| format!("{} {}", it.name, it.limit))).join(", "),
        Err(error) => format!("{error:#}"),
    }
}

#[track_caller]
fn assert_refused(file: impl AsRef<[u8]>, line: usize, cause: &str) {
    let said = read(file);
    assert!(said.starts_with(&format!("line {line}: ")) && said.contains(cause), "{said}");
}

fn list_ann(workbook: &mut Workbook, limit: u32) -> &mut Worksheet {
    let page = workbook.add_worksheet();
    page.write_row(0, 0, ["Name", "Village", "Limit", "Joined"]).unwrap();
    page.write_row(1, 0, ["Ann", "Foot"]).unwrap().write(1, 2, limit).unwrap()
}

fn workbook(edit: impl FnOnce(&mut Worksheet) -> &mut Worksheet) -> Vec<u8> {
    let mut workbook = Workbook::new();
    edit(list_ann(&mut workbook, 50));
    workbook.save_to_buffer().unwrap()
}

#[test]
fn a_date_or_a_time_is_no_sum() {
    for (days, format) in [(46519.0, "d-mmm"), (1.25, "[h]:mm"), (0.25, "h:mm")] {
        let format = Format::new().set_num_format(format);
        let file = workbook(|page| page.write_with_format(1, 2, days, &format).unwrap());
        assert_refused(file, 2, "“Limit” holds a date or a time");
    }
}

#[test]
fn a_date_in_another_column_is_kept_as_a_date() {
    let format = Format::new().set_num_format("d-mmm");
    let file = workbook(|page| page.write_with_format(1, 3, 46519, &format).unwrap());
    assert_eq!(
        tables::read_members(&file, "Harrow").unwrap()[0].other,
        [("Joined".into(), "2027-05-12".into())]
    );
}

#[test]
fn a_formula_gives_its_result_to_the_hundredth_or_is_refused() {
    let with = |result: &str| {
        let formula = Formula::new("100/3").set_result(result);
        workbook(|page| page.set_formula_result_default("").write(1, 2, formula).unwrap())
    };
    assert_eq!(read(with("33.333333333333336")), "Ann 3333");
    for placeholder in ["", "0"] {
        assert_refused(with(placeholder), 2, "a formula that has not been calculated");
    }
    let lost_name = workbook(|page| page.write(1, 0, Formula::new("Z9").set_result("#REF!")).unwrap());
    assert_refused(lost_name, 2, "“Name” holds a formula's error");
}

#[test]
fn a_cell_that_is_merged_over_two_members_is_not_read_as_blank() {
    let merging = |place| {
        workbook(|page| {
            page.write_row(2, 0, ["Ben", "Foot", "6"]).unwrap();
            page.merge_range(1, place, 2, place, "50", &Format::new()).unwrap()
        })
    };
    assert_refused(merging(2), 3, "“Limit” holds a part of a merged cell");
    assert_eq!(read(merging(3)), "Ann 5000, Ben 600");
}

#[test]
fn a_heading_that_gives_sums_another_scale_or_sign_is_refused() {
    let with = |unit| format!("name,village,Limit ({unit})\nBen,Foot,6\n");
    for unit in ["pence", "in cents", "£'000", "DR"] {
        assert_refused(with(unit), 2, "another scale or sign");
    }
    assert_eq!(["£", "Harrows"].map(|unit| read(with(unit))), ["Ben 600"; 2]);
}

#[test]
fn a_heading_is_refused_unless_its_remark_is_known_to_leave_the_sums_as_they_are() {
    let with = |remark| format!("name;village;Limit {remark}\nBen;Foot;6\n");
    let signs = ["(owing)", "(debt)", "(due)", "(debits)", "(-)", "(£) owing", "(Soll)"];
    let scales =
        ["(1000s)", "(x1,000)", "(1000)", "(hundreds)", "(¢)", "(c)", "¢", "%", "(£m)", "(1 Jan, £000)"];
    let like_dates = ["(th. EUR)", "(EUR th)", "(2027, th EUR)", "(*10)", "(£10)", "(1/10)", "(Jan, £10)"];
    for remark in signs.into_iter().chain(scales).chain(like_dates) {
        assert_refused(with(remark), 2, "another scale or sign");
    }
    for remark in ["€", "*", "(GBP)", "(in harrows)", "(Harrow)", "(as at 31st March 2027)", "(2027-03-31)"]
    {
        assert_eq!(read(with(remark)), "Ben 600", "{remark}");
    }
}

#[test]
fn hidden_worksheets_and_summaries_are_passed_over() {
    let mut workbook = Workbook::new();
    let summary = [["Village", "Members", "Balance"], ["Foot", "1", "0"]];
    workbook.add_worksheet().write_row_matrix(0, 0, summary).unwrap();
    list_ann(&mut workbook, 900).set_hidden(true);
    list_ann(&mut workbook, 90);
    assert_eq!(read(workbook.save_to_buffer().unwrap()), "Ann 9000");
}

#[test]
fn a_stray_quote_drops_nobody() {
    for [ben, cora] in [["\"Forge", ""], ["\"", "\""], ["\"Forge", "\"Mill"], ["\"Forge", "6\""]] {
        for end in ["\n", "\r\n", "\r"] {
            let file =
                format!("name,village,limit,notes\nBen,Foot,6,{ben}\nCora,Foot,6,{cora}\nDan,Foot,6,\n");
            assert_refused(file.replace('\n', end), 2, "a quote");
        }
    }
    assert_refused("name,village,notes,limit\nBen,Foot,\"Forge,60", 2, "a quote");
    assert_refused("name,village,road,trade,limit\nBen,Foot,\",\",60\n", 2, "a quote");
}

#[test]
fn a_quoted_cell_may_have_several_lines() {
    let file =
        "name,village,limit,address\nBen,Foot,6,\"\"\"Forge\"\",\nHigh St, Foot\"\nCora,Foot,7,6\" pots\n";
    assert_eq!(read(file), "Ben 600, Cora 700");
}

const PLACES: &str = "name,kind,east_km,north_km,market\nFoot,village,0,0,green\nGreen,market,1,1,\n";

#[test]
fn a_plan_takes_the_maps_capitals_and_opens_again_whatever_its_notes_hold() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("places.csv"), PLACES).unwrap();
    std::fs::write(folder.path().join("members.csv"), "name,village,limit\nAnn,FOOT,1\n").unwrap();
    let mut plan = Proposal::read(folder.path()).unwrap();
    assert_eq!((&*plan.members[0].village, &*plan.places[0].market), ("Foot", "Green"));
    for note in ["500", ",", "eggs,\njam,", "a\nb,c,d,e,f,g,h,i"] {
        plan.members[0].other = vec![("Old limit".into(), note.into())];
        plan.write(folder.path()).unwrap();
        assert_eq!(Proposal::read(folder.path()).unwrap(), plan);
    }
}

#[test]
fn text_in_an_older_encoding_is_refused_by_its_line() {
    for row in [&b"H\xe9l\xe8ne Roy,Foot,60"[..], b"Ren\x8ee,Foot,60", b"Ben,Foot,\xa360.00"] {
        assert_refused([b"name,village,limit\r\nAnn,Foot,50\r\n", row].concat(), 3, "“CSV UTF-8”");
    }
}

#[test]
fn a_sum_that_spills_into_the_next_column_is_refused() {
    for (ann, ben) in [("50", "1,500"), ("50", "12,50"), ("50,paid", "1,500"), ("50,", "£1,500.00")] {
        let file = format!("name,village,limit,notes\nAnn,Foot,{ann}\nBen,Foot,{ben}\n");
        assert_refused(file, 3, "may be one number or two cells");
    }
    for heading in ["balance", "Number"] {
        let file = format!("name,village,limit,{heading}\nAnn,Foot,50,101\nBen,Foot,6,12\n");
        assert_eq!([read(file.replace('\n', ",\n")), read(file)], ["Ann 5000, Ben 600"; 2]);
    }
}

#[test]
fn a_title_may_have_several_cells_and_a_member_is_no_title() {
    for title in
        ["Members,,January 2027", "Members,,2027", "Our list\nPrinted,2027-01-09", "Village,Foot 2027"]
    {
        assert_eq!(read(format!("{title}\nname,village,limit\nAnn,Foot,50\n")), "Ann 5000");
    }
    for sorted_above in ["Ben,Top,60", "Ben,Top,"] {
        assert_refused(format!("{sorted_above}\nname,village,limit\nPat,Foot,50\n"), 1, "above the headings");
    }
}

#[test]
fn names_are_found_under_their_usual_headings() {
    for (headings, cells) in
        [("Member", "Ann Lee"), ("Firstname,LastName", "Ann,Lee"), ("Member,Name", "7,Ann Lee")]
    {
        assert_eq!(read(format!("{headings},village,limit\n{cells},Foot,50\n")), "Ann Lee 5000");
    }
    assert_refused("Member,village,limit\n7,Foot,50\n", 1, "add a column headed “name”");
}

#[test]
fn balances_with_no_minus_sign_are_not_dropped() {
    for [headings, ann, ben] in [
        ["Owes,In credit", "130,", ",70"],
        ["Soll,Haben", "130,", ",130"],
        ["Bal.", "130.50 DR", "130.50 CR"],
        ["Position", "130 Dr", "130"],
    ] {
        let said = read(format!("name,limit,village,{headings}\nAnn,150,Foot,{ann}\nBen,150,Foot,{ben}\n"));
        assert!(said.contains("seems to hold balances"), "{said}");
    }
}

#[test]
fn of_two_columns_that_may_give_one_sum_the_steward_chooses() {
    for [one, other] in [["Opening balance", "Closing balance"], ["Credit limit", "Debit limit"]] {
        let file = format!("name;village;{one};{other}\nAnn;Foot;500;50\n");
        assert_refused(file, 1, &format!("“{one}” and “{other}”"));
    }
    assert_eq!(read("name;village;Old limit;Limit (£)\nAnn;Foot;500;50\n"), "Ann 5000");
}

#[test]
fn a_refusal_names_a_footnote_a_total_or_a_remark() {
    for (last, cause) in [
        ("* as agreed in May", "a note or a total"),
        (",,50", "a note or a total"),
        ("Total,,50\n* as agreed in May", "a note or a total"),
        ("Ben,Foot,60,moving away", "give its column a heading"),
    ] {
        assert_refused(format!("name,village,limit\nAnn,Foot,50\n{last}\n"), 3, cause);
    }
}

#[test]
fn sums_that_all_spill_alike_into_a_spare_column_are_refused() {
    for (heading, [ann, ben, cy]) in [
        ("notes", ["50,", "1,500", "2,000"]),
        ("phone", ["50,", "£1,500.00", "2,000"]),
        ("notes", ["50,", "12,50", "7,25"]),
        ("balance", ["50", "1,000", "2,000"]),
    ] {
        let file = format!("name,village,limit,{heading}\nAnn,Foot,{ann}\nBen,Foot,{ben}\nCy,Foot,{cy}\n");
        assert_refused(file, 3, "may be one number or two cells");
    }
}

#[test]
fn the_steward_is_found_whatever_the_spaces_and_capitals_of_their_name() {
    for (listed, named) in [("Ann\u{a0}Lee", "Ann Lee"), ("Ann Lee", "ann\u{a0}lee ")] {
        let folder = tempfile::tempdir().unwrap();
        let write = |file, text: &str| std::fs::write(folder.path().join(file), text).unwrap();
        write("places.csv", PLACES);
        write("members.csv", &format!("name,village,limit\nBen,Foot,1\n{listed},Foot,1\n"));
        write("exchange.toml", &format!("steward = '{named}'"));
        let plan = Proposal::read(folder.path()).unwrap();
        assert_eq!(plan.terms.steward, plan.members[1].name);
    }
}

#[test]
fn an_imported_date_is_saved_as_a_date_in_the_plans_list() {
    let (folder, format) = (tempfile::tempdir().unwrap(), Format::new().set_num_format("dd/mm/yyyy"));
    std::fs::write(folder.path().join("places.csv"), PLACES).unwrap();
    let mut plan = Proposal::read(folder.path()).unwrap();
    let file = workbook(|page| page.write_with_format(1, 3, 46519, &format).unwrap());
    plan.import_members(&file, false).unwrap();
    plan.write(folder.path()).unwrap();
    let saved = std::fs::read_to_string(folder.path().join("members.csv")).unwrap();
    assert!(saved.ends_with(",2027-05-12\n"), "{saved}");
}

#[test]
fn a_name_that_was_copied_from_a_web_page_can_be_typed() {
    assert_eq!(read("name,village,limit\nAnn\u{a0}Lee,Foot,1\u{a0}500"), "Ann Lee 150000");
}

#[test]
fn sums_are_read_in_other_digits_and_as_warily() {
    assert_eq!(read("name,village,limit\nAnn,Foot,\u{61c}١٬٥٠٠٫٢٥\nBo,Foot,５０．５"), "Ann 150025, Bo 5050");
    assert_refused("name,village,limit\nAnn,Foot,١٫٥٠٠", 2, "mend “limit”");
    assert_refused(
        "name,village,limit,notes\nAnn,Foot,١,٥٠٠\nBo,Foot,٢,٠٠٠",
        2,
        "may be one number or two cells",
    );
}

#[test]
fn a_comma_counts_thousands_only_where_the_column_shows_that_it_is_no_decimal_comma() {
    let with = |other| format!("name\tvillage\tlimit\nAnn\tFoot\t12,375\nBen\tFoot\t{other}\n");
    for other in ["96,50", "96"] {
        assert_refused(with(other), 2, "may have a decimal comma");
    }
    assert_eq!(["96.50", "£96.50"].map(|it| read(with(it))), ["Ann 1237500, Ben 9650"; 2]);
    assert_refused("name,village,limit\nAnn,Foot,\"12,375\"\nBen,Foot,\"96,50\"\n", 2, "decimal comma");
}

#[test]
fn a_hidden_row_or_column_is_not_read_unseen() {
    assert_refused(workbook(|page| page.set_row_hidden(1).unwrap()), 2, "a hidden row");
    assert_refused(workbook(|page| page.set_column_hidden(2).unwrap()), 2, "“Limit” holds a hidden column");
    assert_eq!(
        read(workbook(|page| page.set_column_hidden(3).unwrap().set_row_hidden(5).unwrap())),
        "Ann 5000"
    );
}

#[test]
fn a_total_must_be_what_its_lines_come_to() {
    let with = |total| format!("name,village,limit\nAnn,Foot,2.50\nBen,Foot,6\nTotal,,{total}\n");
    assert_eq!(["8.50", ""].map(|it| read(with(it))), ["Ann 250, Ben 600"; 2]);
    assert_refused(with("6"), 4, "is 6.00, and the lines above it come to 8.50");
}

#[test]
fn pay_is_not_taken_for_the_amount_beside_other_sums() {
    let refusal = |headings| {
        let file = format!("Name,{headings}\nAnn,120,20,100\n");
        let sheet =
            harrow_sheet::Sheet::read(file.as_bytes(), &[harrow_sheet::members::NAME, harrow_sheet::AMOUNT]);
        sheet.err().map(|it| it.to_string())
    };
    for (headings, rival) in
        [("Pay,Deductions,Net pay", "Net pay"), ("Hours,Wage,Total", "Total"), ("Amount,Tax,Net", "Net")]
    {
        assert!(refusal(headings).unwrap().contains(&format!("and “{rival}” may each")), "{headings}");
    }
    assert_eq!(refusal("Gross,Tax,Amount"), None);
}

#[test]
fn a_workbooks_number_does_not_show_what_a_typed_comma_means() {
    let file =
        workbook(|page| page.write(1, 2, 96.5).unwrap().write_row(2, 0, ["Ben", "Foot", "12,375"]).unwrap());
    assert_refused(file, 3, "may have a decimal comma");
}

#[test]
fn any_figures_are_a_rival_to_pay_and_dates_and_words_are_not() {
    let is_read = |cell| {
        let file = format!("Name;Pay;Other\nAnn;120;{cell}\n");
        harrow_sheet::Sheet::read(file.as_bytes(), &[harrow_sheet::members::NAME, harrow_sheet::AMOUNT])
            .is_ok()
    };
    assert_eq!(["109.375", "7:30", "100 H", "?"].map(is_read), [false; 4]);
    assert_eq!(["2027-03-01", "1/3/2027", "Week 9"].map(is_read), [true; 3]);
}
