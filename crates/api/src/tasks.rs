//! The only set of tasks that shipped code may use, so that none can be made without a bound.

#![expect(clippy::disallowed_types, reason = "this gives it a bound")]

use tokio::task::{Id, JoinError, JoinSet};

/// At most so many tasks. One counts until it has been joined. Dropping the set aborts them all.
pub struct Tasks<T> {
    set: JoinSet<T>,
    limit: usize,
}

impl<T: Send + 'static> Tasks<T> {
    /// An empty set with room for `limit`.
    pub fn new(limit: usize) -> Self {
        Self { set: JoinSet::new(), limit }
    }

    /// Raises the limit, unless it is that high already.
    pub fn grow_to(&mut self, limit: usize) {
        self.limit = self.limit.max(limit);
    }

    /// How many more may start.
    pub fn room(&self) -> usize {
        self.limit - self.set.len()
    }

    /// Starts a task on the current runtime, or drops it if there is no room.
    pub fn try_spawn(&mut self, task: impl Future<Output = T> + Send + 'static) -> Option<Id> {
        (self.room() > 0).then(|| self.set.spawn(task).id())
    }

    /// Waits for a task to end. `None` if there is none.
    pub async fn join_next(&mut self) -> Option<Result<T, JoinError>> {
        self.set.join_next().await
    }

    /// Joins a task that has ended, if one has.
    pub fn try_join_next(&mut self) -> Option<Result<(Id, T), JoinError>> {
        self.set.try_join_next_with_id()
    }

    /// Joins all that have ended, and drops their results.
    pub fn forget_ended(&mut self) {
        while self.set.try_join_next().is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test]
    async fn a_full_set_starts_nothing_until_a_task_is_joined() {
        let mut tasks = Tasks::new(2);
        assert_eq!([1, 2, 3].map(|it| tasks.try_spawn(ready(it)).is_some()), [true, true, false]);
        tasks.join_next().await;
        assert_eq!([4, 5].map(|it| tasks.try_spawn(ready(it)).is_some()), [true, false]);
    }
}
