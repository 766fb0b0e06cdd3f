//! Asking again a server that is catching up, as a follower is for a moment after any pause.

use std::time::Duration;

use larkspur_client::{Code, Error};
use tokio::time::{Instant, sleep};

const PATIENCE: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_millis(500);

/// Repeats `ask` for up to 15 s while the server says that it is catching up.
pub async fn once_caught_up<T>(ask: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
    despite(&[Code::CatchingUp], ask).await
}

/// The same for one of many calls, which also outlasts a moment of overload.
pub async fn while_busy<T>(ask: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
    despite(&[Code::CatchingUp, Code::Overloaded], ask).await
}

async fn despite<T>(
    codes: &[Code],
    mut ask: impl AsyncFnMut() -> Result<T, Error>,
) -> Result<T, Error> {
    let began = Instant::now();
    loop {
        match ask().await {
            Err(error)
                if error.code().is_some_and(|it| codes.contains(&it))
                    && began.elapsed() < PATIENCE => {}
            answer => return answer,
        }
        sleep(PAUSE).await;
    }
}
