use std::time::Duration;

use ppool_client::{Client, Condition, Error, Expiry, Version};

/// Holds a seat for ten minutes. Returns the hold's version, or `None` if the seat is taken.
/// It is safe to repeat after any error.
pub async fn hold(client: &Client, seat: &str, buyer: &str) -> Result<Option<Version>, Error> {
    let mark = format!("held by {buyer}");
    let ten_minutes = Expiry::After(Duration::from_secs(600));
    if let Some(version) = client.put_if(seat, &mark, ten_minutes, Condition::Absent).await? {
        return Ok(Some(version));
    }
    // The holder may be an earlier attempt of ours, which ended as `Error::Unknown`.
    let holder = client.get(seat).await?;
    Ok(holder.filter(|item| item.value == mark).map(|item| item.version))
}

/// Turns a hold into a sale. Returns false if the hold is gone.
pub async fn sell(client: &Client, seat: &str, buyer: &str, hold: Version) -> Result<bool, Error> {
    let mark = format!("sold to {buyer}");
    Ok(client.put_if(seat, mark, Expiry::Never, Condition::At(hold)).await?.is_some())
}
