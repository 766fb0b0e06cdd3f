//! Asking again a server that is catching up, as a follower is for a moment after any pause.

use std::time::Duration;

use larkspur_client::{Code, Error};
use tokio::time::{Instant, sleep};

const PATIENCE: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_millis(500);

/// Repeats `ask` for up to 15 s while the server says that it is catching up.
pub async fn once_caught_up<T>(mut ask: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
    let began = Instant::now();
    loop {
        match ask().await {
            Err(error) if error.code() == Some(Code::CatchingUp) && began.elapsed() < PATIENCE => {}
            answer => return answer,
        }
        sleep(PAUSE).await;
    }
}
