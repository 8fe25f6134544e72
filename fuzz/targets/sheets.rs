//! The spreadsheets that people bring: lists of places and members, as text or as workbooks, and Komunitin's export.
#![no_main]

use std::io::{Cursor, Write};

use harrow_founding::komunitin::Export;
use harrow_founding::{Proposal, tables};
use zip::write::{SimpleFileOptions, ZipWriter};

const HEADINGS: [&str; 5] = [
    "",
    "name,village,limit,balance,joined\n",
    "First name;Last name;Village;Limit (Harrows)\n",
    "name\tkind\teast_km\tnorth_km\tmarket\n",
    "name,kind,latitude,longitude\n",
];

/// No change to a packed file would get past its checksums, so the input is a worksheet's cells.
fn workbook(cells: &[u8]) -> Vec<u8> {
    let headings = ["name", "village", "limit"].map(|it| format!(r#"<c t="str"><v>{it}</v></c>"#)).concat();
    let top = format!("<worksheet><sheetData><row>{headings}</row>");
    let parts: [(&str, &[u8]); 6] = [
        ("_rels/.rels", br#"<Relationships><Relationship Id="w" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/officeDocument" Target="xl/workbook.xml"/></Relationships>"#),
        ("xl/workbook.xml", br#"<workbook><sheets><sheet name="List" r:id="s"/></sheets></workbook>"#),
        ("xl/_rels/workbook.xml.rels", br#"<Relationships><Relationship Id="s" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/worksheet" Target="worksheets/sheet1.xml"/></Relationships>"#),
        ("xl/styles.xml", br#"<styleSheet><cellXfs><xf numFmtId="0"/><xf numFmtId="14"/><xf numFmtId="46"/></cellXfs></styleSheet>"#),
        ("xl/sharedStrings.xml", b"<sst><si><t>Ann</t></si><si><t>Foot</t></si></sst>"),
        ("xl/worksheets/sheet1.xml", &[top.as_bytes(), cells, b"</sheetData></worksheet>"].concat()),
    ];
    let mut file = ZipWriter::new(Cursor::new(Vec::new()));
    let unpacked = SimpleFileOptions::default().compression_method(zip::CompressionMethod::Stored);
    for (name, bytes) in parts {
        file.start_file(name, unpacked).unwrap();
        file.write_all(bytes).unwrap();
    }
    file.finish().unwrap().into_inner()
}

fn import(file: &[u8]) {
    let places = tables::read_places(b"name,kind,east_km,north_km\nFoot,village,0,0").unwrap();
    Proposal { places, ..Proposal::default() }.import_members(file, true).ok();
    tables::read_members(file, "Harrow").ok();
    tables::read_places(file).ok();
}

libfuzzer_sys::fuzz_target!(
    init: {
        let ann = br#"<row><c t="s"><v>0</v></c><c t="s"><v>1</v></c><c><v>2.5</v></c></row>"#;
        assert_eq!(tables::read_members(&workbook(ann), "Harrow").unwrap()[0].limit, 250);
    },
    |input: &[u8]| {
        let [which, bytes @ ..] = input else { return };
        match usize::from(which % 8) {
            5 | 6 => import(&workbook(bytes)),
            7 => {
                let text = String::from_utf8_lossy(bytes);
                let (members, accounts) = text.split_once('|').unwrap_or((&text, "a,0,10"));
                let export = Export {
                    members: format!("code,name,status,address.locality\n{members}"),
                    accounts: format!("code,balance,creditLimit\n{accounts}"),
                    village: (*which > 127).then(|| "Foot".into()),
                };
                Proposal::default().import_komunitin(&export, false).ok();
            }
            headings => import(&[HEADINGS[headings].as_bytes(), bytes].concat()),
        }
    }
);
