//! Writes blocks of 620,000 script rows to one store, and then reads histories: `stores KIND DIR BLOCKS`.

use std::time::Instant;

use redb::ReadableTable;

const ROWS: u64 = 620_000;
type Row = [u8; 14];

fn mix(mut x: u64) -> u64 {
    x = (x ^ x >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d049bb133111eb);
    x ^ x >> 31
}

fn row(script: u64, block: u32) -> Row {
    let key = [&mix(script + 1).to_be_bytes()[..], &mix(!script).to_be_bytes()[..2], &block.to_be_bytes()];
    key.concat().try_into().unwrap()
}

fn run(blocks: u32, dir: &str, mut write: impl FnMut(&[Row]), read: impl Fn(Row, Row) -> usize) {
    let mut times = Vec::new();
    for block in 0..blocks {
        let mut rows: Vec<Row> = (0..ROWS).map(|at| row(u64::from(block) * ROWS + at, block)).collect();
        rows.sort_unstable();
        let start = Instant::now();
        write(&rows);
        times.push(start.elapsed().as_millis());
        std::thread::sleep(std::time::Duration::from_millis(500));
    }
    let mut reads = Vec::from_iter((0..20_000).map(|at| {
        let (script, start) = (mix(at) % (ROWS * u64::from(blocks)), Instant::now());
        assert_eq!(read(row(script, 0), row(script, u32::MAX)), 1);
        start.elapsed().as_micros()
    }));
    reads.sort();
    let du = std::process::Command::new("du").args(["-sm", dir]).output().unwrap().stdout;
    let io = std::fs::read_to_string("/proc/self/io").unwrap();
    println!("write ms {times:?}\nread us p50 {} p99 {}", reads[10_000], reads[19_800]);
    println!("MiB {}{}", String::from_utf8_lossy(&du), io.lines().nth(5).unwrap());
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (kind, dir, blocks) = (&*args[1], &*args[2], args[3].parse().unwrap());
    std::fs::create_dir_all(dir).unwrap();
    let value = [1u8, 2, 3];
    match kind {
        "fjall-ingest" | "fjall-insert" => {
            let db = fjall::Database::builder(dir).worker_threads(1).open().unwrap();
            let options = || fjall::KeyspaceCreateOptions::default().filter_policy(fjall::config::FilterPolicy::disabled());
            let rows = db.keyspace("rows", options).unwrap();
            let write = |new: &[Row]| {
                if kind == "fjall-ingest" {
                    let mut table = rows.start_ingestion().unwrap();
                    new.iter().for_each(|row| table.write(&row[..], &value[..]).unwrap());
                    return table.finish().unwrap();
                }
                let mut batch = db.batch().durability(Some(fjall::PersistMode::SyncData));
                new.iter().for_each(|row| batch.insert(&rows, &row[..], &value[..]));
                batch.commit().unwrap();
            };
            run(blocks, dir, write, |low, high| rows.range(low..=high).count());
        }
        "redb" => {
            const TABLE: redb::TableDefinition<&Row, &[u8]> = redb::TableDefinition::new("rows");
            let db = redb::Database::create(format!("{dir}/db")).unwrap();
            let write = |new: &[Row]| {
                let txn = db.begin_write().unwrap();
                let mut table = txn.open_table(TABLE).unwrap();
                new.iter().for_each(|row| drop(table.insert(row, &value[..]).unwrap()));
                drop(table);
                txn.commit().unwrap();
            };
            let read = |low: Row, high: Row| {
                let txn = redb::ReadableDatabase::begin_read(&db).unwrap();
                txn.open_table(TABLE).unwrap().range(&low..=&high).unwrap().count()
            };
            run(blocks, dir, write, read);
        }
        "sqlite" => {
            let db = rusqlite::Connection::open(format!("{dir}/db")).unwrap();
            db.execute_batch("PRAGMA journal_mode=WAL; CREATE TABLE r(k BLOB PRIMARY KEY, v BLOB) WITHOUT ROWID").unwrap();
            let write = |new: &[Row]| {
                db.execute_batch("BEGIN").unwrap();
                let mut insert = db.prepare_cached("INSERT INTO r VALUES (?, ?)").unwrap();
                new.iter().for_each(|row| drop(insert.execute((&row[..], &value[..])).unwrap()));
                db.execute_batch("COMMIT").unwrap();
            };
            let read = |low: Row, high: Row| {
                let mut select = db.prepare_cached("SELECT count(v) FROM r WHERE k BETWEEN ? AND ?").unwrap();
                select.query_row((&low[..], &high[..]), |found| found.get::<_, u32>(0)).unwrap() as usize
            };
            run(blocks, dir, write, read);
        }
        _ => {
            use heed::types::Bytes;
            let env = unsafe { heed::EnvOpenOptions::new().map_size(8 << 30).open(dir) }.unwrap();
            let mut txn = env.write_txn().unwrap();
            let db: heed::Database<Bytes, Bytes> = env.create_database(&mut txn, None).unwrap();
            txn.commit().unwrap();
            let write = |new: &[Row]| {
                let mut txn = env.write_txn().unwrap();
                new.iter().for_each(|row| db.put(&mut txn, row, &value).unwrap());
                txn.commit().unwrap();
            };
            let read = |low: Row, high: Row| {
                use std::ops::Bound::Included;
                db.range(&env.read_txn().unwrap(), &(Included(&low[..]), Included(&high[..]))).unwrap().count()
            };
            run(blocks, dir, write, read);
        }
    }
}
