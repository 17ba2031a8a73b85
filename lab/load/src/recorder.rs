//! Keeps the ledger and the history file on a thread of their own, so neither can delay a call.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use ferro_measure::{Event, Ledger, Setup};
use serde::Serialize;
use tokio::sync::oneshot;

use super::LoadError;

/// A handle on that thread, which ends when this is dropped.
pub(super) struct Recorder {
    requests: mpsc::Sender<Request>,
}

enum Request {
    Record(Event),
    Read(Box<dyn FnOnce(&Ledger) + Send>),
    Flush(oneshot::Sender<Result<(), LoadError>>),
}

impl Recorder {
    pub(super) fn start(setup: Setup, history: Option<&Path>) -> Result<Self, LoadError> {
        Ok(Self::spawn(setup, history.map(History::create).transpose()?, |_| {}))
    }

    /// Keeps no history, but shows each event to `tap`.
    pub(super) fn with_tap(setup: Setup, tap: impl FnMut(&Event) + Send + 'static) -> Self {
        Self::spawn(setup, None, tap)
    }

    fn spawn(
        setup: Setup,
        mut history: Option<History>,
        mut tap: impl FnMut(&Event) + Send + 'static,
    ) -> Self {
        let (requests, inbox) = mpsc::channel();
        std::thread::spawn(move || {
            history.iter_mut().for_each(|history| history.append(&setup));
            let mut ledger = Ledger::new(setup);
            for request in inbox {
                match request {
                    Request::Record(event) => {
                        history.iter_mut().for_each(|history| history.append(&event));
                        tap(&event);
                        ledger.record(event);
                    }
                    Request::Read(read) => read(&ledger),
                    Request::Flush(done) => {
                        _ = done.send(history.take().map_or(Ok(()), History::end))
                    }
                }
            }
        });
        Self { requests }
    }

    pub(super) fn record(&self, event: Event) {
        self.request(Request::Record(event));
    }

    /// Looks at the ledger once it has taken every event that was recorded before.
    pub(super) async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Ledger) -> T + Send + 'static,
    ) -> T {
        let (done, result) = oneshot::channel();
        self.request(Request::Read(Box::new(|ledger| _ = done.send(read(ledger)))));
        result.await.expect("the recorder answers every request")
    }

    /// Ends the history file, and says whether all of it could be written.
    pub(super) async fn flush(&self) -> Result<(), LoadError> {
        let (done, result) = oneshot::channel();
        self.request(Request::Flush(done));
        result.await.expect("the recorder answers every request")
    }

    fn request(&self, request: Request) {
        self.requests.send(request).expect("the recorder outlives its handle");
    }
}

/// The history file. After a failed write it takes no more, so it never has a hole.
pub(super) struct History {
    path: PathBuf,
    file: io::Result<BufWriter<File>>,
}

impl History {
    pub(super) fn create(path: &Path) -> Result<Self, LoadError> {
        let path = path.to_owned();
        match File::create(&path) {
            Ok(file) => Ok(Self { path, file: Ok(BufWriter::with_capacity(1 << 20, file)) }),
            Err(error) => Err(LoadError::File { path, error }),
        }
    }

    pub(super) fn append(&mut self, line: &impl Serialize) {
        let Ok(file) = &mut self.file else { return };
        let written = serde_json::to_writer(&mut *file, line).map_err(io::Error::from);
        if let Err(error) = written.and_then(|()| file.write_all(b"\n")) {
            self.file = Err(error);
        }
    }

    pub(super) fn end(self) -> Result<(), LoadError> {
        let flushed = self.file.and_then(|mut file| file.flush());
        flushed.map_err(|error| LoadError::File { path: self.path, error })
    }
}
