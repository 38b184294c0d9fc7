use ppool_client::typed::{End, Order};
use ppool_client::{Client, Error};

/// Returns how many wait ahead of the fan. To join again keeps one's place.
pub async fn join(client: &Client, fan: &'static str, lot: f64) -> Result<Option<u64>, Error> {
    let joined = client.sorted_set("{gala}:room", move |room| {
        room.add_with(&[(fan, lot)], |held, given| held.or(Some(given)))?;
        Ok(room.rank(fan)?.map(|(rank, _)| rank))
    });
    joined.await
}

/// Moves the first fans to a queue in one step, and returns its length.
pub async fn admit(client: &Client, count: u64) -> Result<u64, Error> {
    let admitted = client.update(["{gala}:room", "{gala}:queue"], move |keys| {
        let first = keys.sorted_set("{gala}:room", |room| room.pop(count, Order::Ascending))?;
        let fans = Vec::from_iter(first.into_iter().map(|(fan, _)| fan));
        keys.list("{gala}:queue", |queue| queue.push(End::Back, &fans))
    });
    admitted.await?
}
