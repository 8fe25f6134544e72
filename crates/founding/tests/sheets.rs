//! Sheets as people keep them give the members that they list, or an error that names the cause.

use harrow_founding::Proposal;
use harrow_founding::tables::{Imported, read_members, read_places};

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

#[test]
fn balances_are_refused_by_their_columns_name() {
    for (heading, cell) in
        [("Balance", "30"), ("Opening balance", "30 CR"), ("Saldo", "-30"), ("Owed", "(£30.00)")]
    {
        let said = refusal(&format!("Name,Village,Credit limit,{heading}\nA,Foot,50,{cell}\nB,Foot,80,30\n"));
        assert!(said.starts_with(&format!("the column “{heading}” holds balances")), "{said}");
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
    for (more_headings, limit) in [
        ("", "1,500"),
        (",", "1,500"),
        ("", "\"1,500\""),
        (",household", "1,500,"),
        (",household,application", "1,500.00"),
    ] {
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
    let said = proposal.import_members("name,village,limit\nB,Top,1\nmember a,Top,80\n", false).unwrap_err();
    assert!(
        said.to_string().starts_with("line 3: “Member A” is listed already, in Foot with a limit of 50.00")
    );
    assert_eq!(proposal, plan());
}

#[test]
fn a_sheet_can_be_imported_again_and_updates_only_what_it_gives() {
    let (mut proposal, sheet) = (plan(), "name,village,limit\nmember a,foot,50\nB,top,1\n");
    let nothing = Imported::default;
    assert_eq!(
        proposal.import_members(sheet, false).unwrap(),
        Imported { added: 1, unchanged: 1, ..nothing() }
    );
    assert_eq!(proposal.import_members(sheet, false).unwrap(), Imported { unchanged: 2, ..nothing() });
    let moved = proposal.import_members("name,village,Trade\nMember A,Top,baker\n", true).unwrap();
    assert_eq!(moved, Imported { updated: 1, unused: vec!["Trade".into()], ..nothing() });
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
    assert_eq!(saved, "name,village,limit,household,application,Note,Note\nA,Foot,5.00,,,bees,hens\n");
    assert_eq!(Proposal::read(folder.path()).unwrap(), proposal);
}
