//! A copy that fails a read (G24b). Its bytes may be intact, so it is never written over: a new file
//! takes its name, once that has every record.

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::Path,
    sync::atomic::Ordering::SeqCst,
};

use larkspur_store::durable::sync_name;

use super::{CopyFile, Mirror, NO_PANIC};
use crate::disk::{At, DiskError, open_file};

impl Mirror {
    /// How many reads each copy has failed since it was last read whole.
    pub(in crate::disk) fn failed_reads(&self) -> [u64; 2] {
        self.copies.each_ref().map(|copy| copy.failed_reads.load(SeqCst))
    }

    pub(in crate::disk) fn unreadable_copies(&self) -> usize {
        self.copies.iter().filter(|copy| copy.has_failed()).count()
    }

    /// Replaces each copy that has failed a read. It gives up once `goes_on` is false.
    pub(in crate::disk) fn replace_unreadable(
        &self,
        mut goes_on: impl FnMut() -> bool,
    ) -> Result<(), DiskError> {
        self.copies.iter().filter(|copy| copy.has_failed()).try_for_each(|copy| {
            tracing::warn!(path = %copy.path.display(), "a copy cannot be read: writing it again");
            let next = copy.path.with_added_extension("rewritten");
            let replaced = self.replace(copy, &next, &mut goes_on);
            _ = fs::remove_file(next);
            replaced
        })
    }

    fn replace(
        &self,
        copy: &CopyFile,
        next: &Path,
        mut goes_on: impl FnMut() -> bool,
    ) -> Result<(), DiskError> {
        let file = open_file(next)?;
        let (mut out, mut offset) = (BufWriter::new(&file), 0);
        file.set_len(0).and_then(|()| out.write_all(&self.label)).at(next)?;
        let copy_record = |out: &mut BufWriter<&File>, offset| {
            let record = self.read_if_intact(offset)?.ok_or_else(|| self.damaged(offset))?;
            out.write_all(&self.encode(offset, &record)).map(|()| record.bytes()).at(next)
        };
        while offset < self.end() {
            if !goes_on() {
                return Ok(());
            }
            offset += copy_record(&mut out, offset)?;
        }
        out.flush().and_then(|()| file.sync_all()).at(next)?;

        // Appends wait only for the records that came during that sync.
        let writing = self.writing.lock().expect(NO_PANIC);
        // Another file may have taken the name meanwhile, and must be set aside first.
        self.restore_missing_while(&writing)?;
        while offset < self.end() {
            offset += copy_record(&mut out, offset)?;
        }
        out.flush().and_then(|()| file.sync_all()).at(next)?;
        drop(out);
        fs::rename(next, &copy.path).at(next)?;
        // If this fails, the next append finds that its file has lost its name (G24a).
        sync_name(&copy.path).at(&copy.path)?;
        copy.use_file(file);
        Ok(())
    }
}

impl CopyFile {
    pub(super) fn has_failed(&self) -> bool {
        self.failed_reads.load(SeqCst) > 0
    }
}
