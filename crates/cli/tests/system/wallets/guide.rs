use larkspur_client::proof::{Committee, Preconfirmation, SecretKey, codec::Codec};
use larkspur_client::{Client, ExpectedPayment, Key, Options, Payment, Wallet};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let committee = Committee::from_json(&std::fs::read_to_string("larkspur-dev/committee.json")?)?;
    let client = Client::new(committee.into(), Options::default())?;
    let customer = SecretKey::from_seed(&[7; 32]); // Use 32 secret random bytes.
    let order = ExpectedPayment { sender: Some(customer.public()), payload: b"pay 5, order 17" };

    // The customer. However often this runs, and wherever it crashes, it pays once.
    let wallet = Wallet::open(client.clone(), customer, "wallet")?;
    let paid = match wallet.pay("order 17", order.payload).await? {
        Payment::Paid(paid) => paid,
        other => return Err(format!("{other:?}: run this again").into()),
    };

    // The merchant, who is handed the two files. The check needs no network.
    let sale = order.verify(&client.committees(), &paid.proof, Some(paid.transaction.bytes()))?;
    println!("confirmed at {}", sale.position);
    let settled = match Preconfirmation::from_bytes(sale.proof) {
        Ok(promise) => client.wait_honoured(&promise).await?,
        Err(_) => client.wait_settled(Key::Id(*sale.transaction.id())).await?,
    };
    println!("settled at {}", settled.position());
    Ok(())
}
