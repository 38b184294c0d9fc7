use ppool_client::{Client, Error, Update};

const BALANCE: &str = "ada:balance";
const SAVINGS: &str = "ada:savings";

/// Moves money from the balance to the savings. Returns false if there is too little.
pub async fn save(client: &Client, amount: u64) -> Result<bool, Error> {
    let change = move |update: &mut Update| {
        let Some(left) = number(update, BALANCE).checked_sub(amount) else { return false };
        update.put(BALANCE, left.to_string());
        update.put(SAVINGS, (number(update, SAVINGS) + amount).to_string());
        true
    };
    client.update([BALANCE, SAVINGS], change).await
}

/// An absent key is 0. A panic here fails the call, and changes nothing.
fn number(update: &Update, key: &str) -> u64 {
    let Some(item) = update.get(key) else { return 0 };
    String::from_utf8_lossy(&item.value).parse().expect("an account holds a number")
}
