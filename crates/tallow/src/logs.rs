//! A node's log: one JSON object a line, on standard error.
//!
//! Whoever reads standard error may stop, and a write then blocks. So one thread does all the writing, from a queue of
//! bounded length, and a line that finds the queue full is dropped and counted.

use serde_json::{Map, Value};
use std::fmt;
use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};
use tracing::field::{Field, Visit};
use tracing::level_filters::LevelFilter;
use tracing::{Event, Subscriber};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::registry::LookupSpan;

/// Lines are about 200 bytes long.
const QUEUE_LINES_MAX: usize = 4096;
/// How long a process that is ending waits for its last lines to be read.
const FLUSH_TIME_MAX: Duration = Duration::from_millis(500);

static QUEUE: OnceLock<Queue> = OnceLock::new();

/// Starts logging, with `node` named on every line, since several may share a journal.
pub fn start(node: &str, level: LevelFilter) {
    let (queue, lines) = (QUEUE.get_or_init(|| Queue::start(io::stderr())), JsonLines { node: node.into() });
    let subscriber = tracing_subscriber::fmt().with_max_level(level).with_writer(move || queue);
    subscriber.log_internal_errors(false).event_format(lines).init();
    let next = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        flush();
        next(panic);
    }));
}

/// Waits briefly for the queued lines to be written. A process calls this before it ends.
pub fn flush() {
    QUEUE.get().inspect(|queue| queue.drain(FLUSH_TIME_MAX));
}

/// How many lines have been lost, to a full queue or to a write that failed.
pub fn lines_dropped() -> u64 {
    QUEUE.get().map_or(0, |queue| queue.counts.dropped.load(Relaxed))
}

struct Queue {
    lines: SyncSender<Vec<u8>>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    unwritten: AtomicU64,
    dropped: AtomicU64,
}

impl Queue {
    fn start(mut sink: impl Write + Send + 'static) -> Self {
        let ((lines, queued), counts) = (sync_channel::<Vec<u8>>(QUEUE_LINES_MAX), Arc::<Counts>::default());
        let queue = Self { lines, counts: counts.clone() };
        let write = move || {
            let mut reported = 0;
            for line in queued {
                // A log that cannot be written, on a full disk for one, must not stop a node.
                let is_written = sink.write_all(&line).is_ok();
                let dropped = counts.dropped.fetch_add((!is_written).into(), Relaxed);
                if is_written && dropped > reported && counts.unwritten.load(Relaxed) == 1 {
                    tracing::error!(lines = dropped - reported, "lines of this log were dropped");
                    reported = dropped;
                }
                counts.unwritten.fetch_sub(1, Relaxed);
            }
        };
        std::thread::Builder::new()
            .name("log".into())
            .spawn(write)
            .expect("a process that is starting can have a thread");
        queue
    }

    fn drain(&self, time_max: Duration) {
        let deadline = Instant::now() + time_max;
        while self.counts.unwritten.load(Relaxed) > 0 && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// The logging library writes each line whole.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.counts.unwritten.fetch_add(1, Relaxed);
        if self.lines.try_send(line.into()).is_err() {
            self.counts.unwritten.fetch_sub(1, Relaxed);
            self.counts.dropped.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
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
        let time = humantime::format_rfc3339_millis(SystemTime::now().max(SystemTime::UNIX_EPOCH));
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Read;

    #[test]
    fn every_line_is_either_written_whole_or_counted() {
        const LINES: u64 = 20_000;
        let (mut reader, writer) = io::pipe().unwrap();
        let queue = Queue::start(writer);
        (0..LINES).for_each(|_| (&queue).write_all(&[b'x'; 100]).unwrap());
        let dropped = queue.counts.dropped.load(Relaxed);
        drop(queue);
        let written = reader.read_to_end(&mut Vec::new()).unwrap() as u64;
        assert!(dropped > 0);
        assert_eq!(written, (LINES - dropped) * 100);
    }
}
