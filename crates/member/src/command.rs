//! Running a program that the operator has named, and that may hang.

use std::{
    io::{self, Read},
    process::{Command, Output, Stdio},
    thread::{self, JoinHandle},
    time::Duration,
};

/// How long a running member waits for such a program.
pub const TIME_LIMIT: Duration = Duration::from_secs(10);
/// Far more than a key file or a report takes.
const MAX_OUTPUT_BYTES: u64 = 1 << 20;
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
        pipe.map_or(Ok(0), |pipe| pipe.take(MAX_OUTPUT_BYTES + 1).read_to_end(&mut bytes))?;
        if bytes.len() as u64 > MAX_OUTPUT_BYTES {
            return Err(io::Error::other("it printed more than 1 MiB"));
        }
        Ok(bytes)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_cannot_fill_the_memory_with_its_output() {
        let mut command = Command::new("head");
        let output = output_unless(command.args(["-c", "20000000", "/dev/zero"]), &|| false);
        let error = output.map(|it| it.stdout.len()).unwrap_err();
        assert_eq!(error.to_string(), "it printed more than 1 MiB");
    }
}
