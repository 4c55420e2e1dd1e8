//! A node's log: one JSON object a line, on standard error.
//!
//! Whoever reads standard error may stop, and a write then blocks. So one thread does all the writing, from a queue of
//! bounded length, and a line that finds the queue full is dropped and counted.

use serde_json::{Map, Value};
use std::fmt;
use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::channel;
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, SystemTime};
use tracing::field::{Field, Visit};
use tracing::level_filters::LevelFilter;
use tracing::{Event, Subscriber};
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::registry::LookupSpan;

/// Lines are about 200 bytes long.
const QUEUE_LINES_MAX: usize = 4096;
/// How long a process that is ending waits for its last lines to be read.
const FINISH_TIME_MAX: Duration = Duration::from_millis(500);

static QUEUE_FULL: OnceLock<ErrorCounter> = OnceLock::new();
static WRITES_FAILED: AtomicU64 = AtomicU64::new(0);
static WORKER: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Starts logging, with `node` named on every line, since several may share a journal.
pub fn start(node: &str, level: LevelFilter) {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(QUEUE_LINES_MAX).thread_name("log");
    let (queue, worker) = builder.finish(Stderr { lines_reported: 0 });
    QUEUE_FULL.get_or_init(|| queue.error_counter());
    *WORKER.lock().expect("no holder of the lock panics") = Some(worker);
    let subscriber = tracing_subscriber::fmt().with_max_level(level).with_writer(queue);
    subscriber.log_internal_errors(false).event_format(JsonLines { node: node.into() }).init();
    let next = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        finish();
        next(panic);
    }));
}

/// Waits briefly for the queued lines to be written, and ends the log. A process calls this before it ends.
pub fn finish() {
    let Some(worker) = WORKER.lock().expect("no holder of the lock panics").take() else { return };
    let (finished, wait) = channel::<()>();
    // If the queue is full the guard complains on standard output, which may be the same blocked journal.
    _ = std::thread::Builder::new().spawn(move || drop((worker, finished)));
    _ = wait.recv_timeout(FINISH_TIME_MAX);
}

/// How many lines have been lost, to a full queue or to a write that failed.
pub fn lines_dropped() -> u64 {
    QUEUE_FULL.get().map_or(0, ErrorCounter::dropped_lines) as u64 + WRITES_FAILED.load(Relaxed)
}

/// Standard error, with a count of what is lost. The queue's thread writes each line whole, and flushes when it is idle.
struct Stderr {
    lines_reported: u64,
}

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        // The error ends this round without a flush, so a log that stays unwritable reports nothing to itself.
        io::stderr().write_all(line).inspect_err(|_| _ = WRITES_FAILED.fetch_add(1, Relaxed))?;
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        let reported = std::mem::replace(&mut self.lines_reported, lines_dropped());
        if self.lines_reported > reported {
            tracing::error!(lines = self.lines_reported - reported, "lines of this log were dropped");
        }
        Ok(())
    }
}

struct JsonLines {
    node: String,
}

impl<S: Subscriber + for<'a> LookupSpan<'a>, N: for<'a> FormatFields<'a> + 'static> FormatEvent<S, N> for JsonLines {
    fn format_event(&self, _: &FmtContext<S, N>, mut writer: Writer, event: &Event) -> fmt::Result {
        let mut fields = Fields::default();
        event.record(&mut fields);
        let time = tallow_time::format_millis(SystemTime::now());
        let (level, node) = (event.metadata().level(), Value::from(&*self.node));
        let message = fields.0.remove("message").unwrap_or_default();
        write!(writer, r#"{{"time":"{time}","level":"{level}","node":{node},"message":{message}"#)?;
        fields.0.iter().try_for_each(|(name, value)| write!(writer, ",{}:{value}", Value::from(&**name)))?;
        writeln!(writer, "}}")
    }
}

#[derive(Default)]
struct Fields(Map<String, Value>);

impl Visit for Fields {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.record_str(field, &format!("{value:?}"));
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        self.0.insert(field.name().into(), value.into());
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        self.0.insert(field.name().into(), value.into());
    }

    fn record_i64(&mut self, field: &Field, value: i64) {
        self.0.insert(field.name().into(), value.into());
    }
}
