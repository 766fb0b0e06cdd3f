//! A deadline for streaming calls, which a server or proxy can lose while it still answers pings.

use std::time::Duration;

const FIRST: Duration = Duration::from_secs(30);

/// How long to wait for a message before making its call again. It doubles each time that it runs
/// out, so a large message gets through any link, and a long round costs few calls.
pub struct Patience(Duration);

impl Default for Patience {
    fn default() -> Self {
        Self(FIRST)
    }
}

impl Patience {
    /// `None` if the message has not come in time.
    pub async fn wait_for<T>(&mut self, message: impl Future<Output = T>) -> Option<T> {
        tokio::time::timeout(self.0, message).await.inspect_err(|_| self.0 *= 2).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_message_that_takes_five_minutes_arrives_at_the_fifth_call() {
        let (mut patience, mut calls) = (Patience::default(), 1);
        while patience.wait_for(tokio::time::sleep(Duration::from_secs(300))).await.is_none() {
            calls += 1;
        }
        assert_eq!(calls, 5);
    }
}
