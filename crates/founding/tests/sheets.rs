//! Sheets as people keep them give the members that they list, or an error that names the cause.

use anyhow::Result;
use harrow_founding::{Member, Place, Proposal, tables};
use harrow_sheet::Import;
use rust_xlsxwriter::Workbook;

fn read_members(sheet: impl AsRef<[u8]>) -> Result<Vec<Member>> {
    tables::read_members(sheet.as_ref(), "Harrow")
}

fn read_places(sheet: &str) -> Result<Vec<Place>> {
    tables::read_places(sheet.as_bytes())
}

fn limits(sheet: &str) -> Vec<u64> {
    read_members(sheet).unwrap().iter().map(|member| member.limit).collect()
}

fn refusal(sheet: &str) -> String {
    format!("{:#}", read_members(sheet).unwrap_err())
}

fn plan() -> Proposal {
    let places = read_places("name,kind,east_km,north_km\nFoot,village,0,0\nTop,village,1,1\n").unwrap();
    let members = read_members("name,village,limit,household\nMember A,Foot,50,mill\n").unwrap();
    Proposal { places, members, ..Proposal::default() }
}

#[test]
fn limits_are_read_however_the_sheet_is_laid_out() {
    for sheet in [
        "Name,Village,Credit limit\r\nA,Foot,50\r\nB,Foot,80.5\r\n",
        "\u{feff}Credit Limit (£);NAME;Village\n50;A;Foot\n80,50;B;Foot\n",
        "sep=;\nname;village;limit\nA;Foot;50\nB;Foot;80,5\n",
        "Members; this year,,\n,,\nname,village,limit\nA,Foot,50\n,,\nB,Foot,\"80,50\",\n",
        "name\tvillage\tlimit\tBalance\nA\tFoot\t50\t0.00\nB\tFoot\t80.50\t\n",
        ",name,village,limit,Phone,Joined\n1,A,Foot,50,(015) 555-0100,2020-01-02\n2,B,Foot,80.50,,\n",
    ] {
        assert_eq!(limits(sheet), [5000, 8050], "{sheet}");
    }
}

const CLEAN: &str = "name,village,limit,balance\nZoë Café,Foot,1500,-12.30\nRené B,Foot,0,12.30\n";

#[test]
fn every_usual_form_gives_the_members_of_the_clean_sheet() {
    let utf_16 =
        format!("\u{feff}{CLEAN}").replace(',', "\t").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let pasted = "Our members\n\nFirst name\tSurname\tVillage\tCredit limit\tOpening balance\n\
                  Zoë\tCafé\tFoot\t£1,500.00\t(£12.30)\nRené\tB\tFoot\t£ -\t£12.30\nTotal\t\t\t£1,500.00\t£0.00";
    let mut workbook = Workbook::new();
    let page = workbook.add_worksheet();
    page.write_row(1, 0, ["Name", "Village", "Limit", "Balance"]).unwrap();
    page.write_row_matrix(2, 0, [["Zoë Café", "Foot"], ["René B", "Foot"]]).unwrap();
    page.write_row_matrix(2, 2, [[1500.0, -4.1 * 3.0], [0.0, 12.3]]).unwrap();
    for file in [utf_16, pasted.into(), workbook.save_to_buffer().unwrap()] {
        assert_eq!(read_members(file).unwrap(), read_members(CLEAN).unwrap());
    }
    assert_eq!(read_members(CLEAN).unwrap()[0].balance, -1230);
}

#[test]
fn a_listed_member_is_found_however_a_sheet_encodes_their_spaces_and_accents() {
    let mut plan = plan();
    plan.import_members("name,village,limit\nZoë Café,Foot,5".as_bytes(), false).unwrap();
    let pasted = "name,village,limit\nZoe\u{308}\u{a0}Café,Foot,7\nMember  A,Foot,50";
    let Import { updated, unchanged, faults, .. } = plan.import_members(pasted.as_bytes(), true).unwrap();
    assert_eq!((updated, unchanged, faults), (1, 1, vec![]));
    assert_eq!((&*plan.members[1].name, plan.members[1].limit), ("Zoë Café", 700));
}

#[test]
fn a_file_that_is_too_large_or_no_sheet_is_refused() {
    let mut workbook = Workbook::new();
    workbook.add_worksheet().write(1_000_000, 16_000, "far").unwrap();
    for (file, cause) in [
        (workbook.save_to_buffer().unwrap(), "200 columns"),
        (format!("name,village\n{}", "A,Foot\n".repeat(20_000)).into(), "20000 rows"),
        (vec![b' '; 17 << 20], "16 MB"),
        (b"\xd0\xcf\x11\xe0\0\0".into(), "save it as .xlsx or as CSV"),
    ] {
        assert!(read_members(file).unwrap_err().to_string().contains(cause), "{cause}");
    }
}

#[test]
fn balances_must_keep_to_the_limits_and_sum_to_zero() {
    let mut proposal = plan();
    let import =
        proposal.import_members(b"name,village,limit,balance\nB,Top,5,-6\nC,Top,5,2.5\n", false).unwrap();
    assert!(import.faults[0].starts_with("line 2: “B” stands at -6.00, and may only go 5.00 below zero"));
    assert_eq!(import.notes, ["With these, the balances sum to 2.50, and must sum to zero by the founding."]);
    assert!(proposal.check_ready().unwrap_err().to_string().contains("the balances sum to 2.50"));
}

#[test]
fn balances_under_an_unknown_heading_are_not_dropped() {
    for (heading, cell) in [("Old balance", "30"), ("Saldo", "-30"), ("Owed", "(£30.00)")] {
        let said = refusal(&format!("Name,Village,Credit limit,{heading}\nA,Foot,50,{cell}\nB,Foot,80,30\n"));
        assert!(said.starts_with(&format!("the column “{heading}” seems to hold balances")), "{said}");
    }
}

#[test]
fn limits_under_an_unknown_heading_are_not_taken_as_zero() {
    assert!(
        refusal("name,village,Overdraft\nA,Foot,50\n").starts_with("the column “Overdraft” holds numbers")
    );
    assert_eq!(limits("name,village,Notes\nA,Foot,keeps 2 hives\n"), [0]);
    assert!(refusal("name,village,limit,Credit limit\nA,Foot,,5\n").contains("“limit” and “Credit limit”"));
}

#[test]
fn a_limit_with_a_comma_between_its_thousands_is_refused_by_its_line() {
    for (more_headings, limit) in
        [("", "1,500"), (",", "1,500"), (",household", "1,500,"), (",household,application", "1,500.00")]
    {
        let said =
            refusal(&format!("name,village,limit{more_headings}\r\nA,Foot,50\r\n\r\nB,Foot,{limit}\r\n"));
        assert!(said.starts_with("line 4: ") && said.contains("500"), "{said}");
    }
}

#[test]
fn one_error_names_every_faulty_line() {
    let said = refusal("name,village,limit\nA,Foot,lots\nB,Foot,5\nb,Top,5\nC,,5\n");
    let lines: Vec<_> = said.split("; ").map(|fault| &fault[..6]).collect();
    assert_eq!(lines, ["line 2", "line 4", "line 5"], "{said}");
}

#[test]
fn a_file_with_no_headings_is_refused() {
    let said = read_places("Top Barn,relay,1,1\n").unwrap_err().to_string();
    assert_eq!(said, "line 1: add a column headed “name”, with the headings in the first line");
    assert!(refusal("Member A\nMember B\n").contains("add a column headed “name”"));
}

#[test]
fn a_namesake_in_a_second_sheet_replaces_nobody() {
    let mut proposal = plan();
    let said = proposal
        .import_members(b"name,village,limit\n\nmember a,Top,80\n", false)
        .unwrap()
        .check()
        .unwrap_err();
    assert!(
        said.to_string().starts_with("line 3: “Member A” is listed already, in Foot with a limit of 50.00")
    );
    assert_eq!(proposal, plan());
}

#[test]
fn a_namesakes_refusal_names_the_columns_that_differ() {
    let sheet = b"name,village,limit,balance,Trade\nMember A,Foot,50,-5,baker\n";
    let faults = plan().import_members(sheet, false).unwrap().faults;
    assert!(faults[0].contains("differs under “balance” and “Trade”:"), "{faults:?}");
}

#[test]
fn a_sheet_can_be_imported_again_and_updates_only_what_it_gives() {
    let (mut proposal, sheet) = (plan(), b"name,village,limit\nmember a,foot,50\nB,top,1\n");
    let nothing = Import::default;
    assert_eq!(
        proposal.import_members(sheet, false).unwrap(),
        Import { added: 1, unchanged: 1, ..nothing() }
    );
    assert_eq!(proposal.import_members(sheet, false).unwrap(), Import { unchanged: 2, ..nothing() });
    let moved = proposal.import_members(b"name,village,Trade\nMember A,Top,baker\n", true).unwrap();
    assert_eq!(moved, Import { updated: 1, unused: vec!["Trade".into()], ..nothing() });
    let member = &proposal.members[0];
    assert_eq!((member.village.as_str(), member.limit, member.household.as_str()), ("Top", 5000, "mill"));
}

#[test]
fn saving_the_plan_keeps_the_stewards_own_columns() {
    let folder = tempfile::tempdir().unwrap();
    let members = read_members("Note,name,village,limit,Note\nbees,A,Foot,5,hens\n").unwrap();
    let proposal = Proposal { members, ..plan() };
    proposal.write(folder.path()).unwrap();
    let saved = std::fs::read_to_string(folder.path().join("members.csv")).unwrap();
    assert_eq!(
        saved,
        "name,village,limit,household,application,balance,Note,Note\nA,Foot,5.00,,,0.00,bees,hens\n"
    );
    assert_eq!(Proposal::read(folder.path()).unwrap(), proposal);
}

#[test]
fn a_total_may_have_a_remark_and_a_member_may_be_called_sum() {
    assert_eq!(limits("name,village,limit,notes\nA,Foot,50,\nTotal,,50,checked in May\n"), [5000]);
    assert_eq!(limits("name,village,limit,notes\nA,Foot,50,\nSum,Foot,20,new\n"), [5000, 2000]);
}

#[test]
fn members_are_found_behind_a_worksheet_of_notes() {
    let mut workbook = Workbook::new();
    workbook.add_worksheet().write_row(0, 0, ["Kept by", "the treasurer"]).unwrap();
    workbook
        .add_worksheet()
        .write_row_matrix(0, 0, [["Name", "Village", "Limit"], ["A", "Foot", "50"]])
        .unwrap();
    let members = read_members(workbook.save_to_buffer().unwrap()).unwrap();
    assert_eq!(Vec::from_iter(members.iter().map(|it| (it.name.as_str(), it.limit))), [("A", 5000)]);
}

#[test]
fn a_balance_of_some_date_is_not_taken_beside_another_column_of_balances() {
    let read = |headings| {
        read_members(format!("name,village,limit,{headings}\nAnn,V,50,10,-30\nBen,V,50,-10,30\n").as_bytes())
    };
    for headings in
        ["Balance (1 Jan),Closing balance", "Opening balance,Closing", "OpeningBalance,ClosingBalance"]
    {
        assert!(
            read(headings).is_err_and(|it| format!("{it:#}").contains("may each give the balance")),
            "{headings}"
        );
    }
    assert!(read("January,Balance (£)").is_ok());
}
