//! Running a program that the operator has named, and that may hang.

use std::{
    io::{self, Read},
    process::{Command, Output, Stdio},
    thread::{self, JoinHandle},
    time::Duration,
};

/// How long a running member waits for such a program.
pub const TIME_LIMIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(5);

/// As [`Command::output`], but kills the program once `gives_up`. Its stderr is captured only if piped.
pub fn output_unless(command: &mut Command, gives_up: &dyn Fn() -> bool) -> io::Result<Output> {
    let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
    let pipes = [read_to_end(child.stdout.take())?, read_to_end(child.stderr.take())?];
    loop {
        if let Some(status) = child.try_wait()?.filter(|_| pipes.iter().all(|it| it.is_finished()))
        {
            let [stdout, stderr] = pipes.map(|it| it.join().expect("reading does not panic"));
            return Ok(Output { status, stdout: stdout?, stderr: stderr? });
        }
        if gives_up() {
            child.kill()?;
            child.wait()?;
            return Err(io::Error::new(io::ErrorKind::TimedOut, "it did not end, and was killed"));
        }
        thread::sleep(POLL);
    }
}

fn read_to_end(
    pipe: Option<impl Read + Send + 'static>,
) -> io::Result<JoinHandle<io::Result<Vec<u8>>>> {
    thread::Builder::new().name("command".into()).spawn(move || {
        let mut bytes = Vec::new();
        pipe.map_or(Ok(0), |mut pipe| pipe.read_to_end(&mut bytes)).map(|_| bytes)
    })
}
