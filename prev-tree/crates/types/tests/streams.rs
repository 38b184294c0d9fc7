//! What only the library does with streams. The gateway's tests compare the rest with Valkey.

use ppool_types::stream::{Consumer, Id, Pending, Progress, Stream};
use ppool_types::{Collection, Error, Result};
use tree::{CollectionId, Root};

#[test]
fn a_restored_consumer_reads_back_and_no_entry_is_pending_twice() -> Result<()> {
    let mut root = Root::new(CollectionId(1));
    let mut stream = Stream::open(Collection::in_memory(&mut root), &|| 0)?;
    stream.create_group("g", Progress::default())?;
    let consumer = Consumer { name: "c".into(), seen_ms: 900, active_ms: Some(800), pending: 2 };
    let pending = [3, 5].map(|ms| Pending {
        id: Id { ms, seq: 0 },
        consumer: "c".into(),
        delivered_ms: 700,
        deliveries: ms,
    });
    stream.restore_consumer("g", &consumer, &pending)?;
    let rival = Consumer { name: "rival".into(), ..consumer };
    assert!(matches!(stream.restore_consumer("g", &rival, &pending[1..]), Err(Error::Refused(_))));
    assert_eq!(stream.consumers("g")?, [consumer]);
    assert_eq!(stream.pending("g", Some(b"c"), .., 0, 9)?, pending);
    assert_eq!(stream.acknowledge("g", &[pending[1].id])?, 1);
    Ok(())
}
