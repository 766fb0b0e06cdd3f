//! Reads every record of the ledger's own files in the background. That repairs a damaged copy
//! while the other is still intact (G19).

use std::{
    io,
    ops::ControlFlow,
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use super::mirror::{FRAME_BYTES, Mirror};

/// It rests after each chunk, and so reads at most 8 MiB a second, as the store's scrubber does.
const CHUNK_BYTES: u64 = 1 << 20;
const CHUNK_PAUSE: Duration = Duration::from_millis(125);
const PASS_PAUSE: Duration = Duration::from_secs(600);

/// Dropping it stops the thread.
pub(super) struct Scrubber(Option<(SyncSender<()>, JoinHandle<ControlFlow<()>>)>);

impl Scrubber {
    /// The first pass begins at once.
    pub(super) fn spawn(mirrors: [Arc<Mirror>; 3]) -> io::Result<Self> {
        let (stop, stopped) = sync_channel(0);
        let thread = thread::Builder::new().name("ledger-scrub".into()).spawn(move || {
            loop {
                mirrors.iter().try_for_each(|mirror| scrub(mirror, &stopped))?;
                pause(PASS_PAUSE, &stopped)?;
            }
        })?;
        Ok(Self(Some((stop, thread))))
    }
}

impl Drop for Scrubber {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            _ = thread.join();
        }
    }
}

fn scrub(mirror: &Mirror, stopped: &Receiver<()>) -> ControlFlow<()> {
    let (mut offset, mut chunk_start, end) = (0, 0, mirror.end());
    while offset < end {
        match mirror.read(offset) {
            Ok(payload) => offset += FRAME_BYTES + payload.len() as u64,
            // Without this record's length, the next one cannot be found.
            Err(error) => {
                tracing::error!(%error, "cannot scrub the rest of this file");
                break;
            }
        }
        if offset - chunk_start >= CHUNK_BYTES {
            chunk_start = offset;
            pause(CHUNK_PAUSE, stopped)?;
        }
    }
    ControlFlow::Continue(())
}

fn pause(time: Duration, stopped: &Receiver<()>) -> ControlFlow<()> {
    match stopped.recv_timeout(time) {
        Err(RecvTimeoutError::Timeout) => ControlFlow::Continue(()),
        _ => ControlFlow::Break(()),
    }
}
