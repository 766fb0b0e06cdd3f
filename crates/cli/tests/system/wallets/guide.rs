use larkspur_client::proof::{Committee, SecretKey, codec::Codec};
use larkspur_client::{Client, Key, Options, Order, Payment, Wallet};
use std::{error::Error, fs, process, sync::Arc, time::UNIX_EPOCH};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let committee = Arc::new(Committee::from_json(&fs::read_to_string("larkspur-dev/committee.json")?)?);
    let key = SecretKey::from_seed(&[7; 32]); // Use 32 secret random bytes.

    // When the debt arises, save its order. One that is there already stays. The file stands for your database.
    let now = UNIX_EPOCH.elapsed()?;
    let new = Order::new(committee.network(), key.public(), "order 17", now.as_millis() as u64 + 120_000, "pay 5, order 17");
    let draft = format!("{}-{}.tmp", process::id(), now.as_nanos()); // The order gets its name only once it is whole.
    fs::write(&draft, Order { tries: 24, ..new }.to_bytes()).and_then(|()| fs::File::open(&draft)?.sync_all())?;
    _ = (fs::hard_link(&draft, "order-17.lkor"), fs::remove_file(&draft));

    // A server pays only what it has read back and synced. However many run, and wherever they crash, it is paid once.
    let server = async || -> Result<(), Box<dyn Error>> {
        let client = Client::new(committee.clone(), Options::default())?;
        let order = Order::from_bytes(fs::read("order-17.lkor")?)?;
        ["order-17.lkor", "."].iter().try_for_each(|it| fs::File::open(it)?.sync_all())?;
        let payment = Wallet::new(client.clone(), key.clone()).pay(&order).await?;
        let Payment::Paid(paid) = payment else { return Err(format!("not paid yet: {payment:?}").into()) };
        println!("confirmed at {}", paid.position);
        println!("settled at {}", client.wait_settled(Key::Id(*paid.transaction.id())).await?.position());
        Ok(())
    };
    tokio::try_join!(server(), server()).map(drop)
}
