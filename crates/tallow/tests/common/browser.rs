//! A real browser.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};
use tempfile::TempDir;

/// Chromium, driven by its DevTools protocol over a pipe.
pub struct Browser {
    process: Child,
    replies: BufReader<ChildStdout>,
    session: Value,
    calls: u64,
    _profile: TempDir,
}

impl Browser {
    pub fn open(url: &str) -> Self {
        let profile = TempDir::new().unwrap();
        let flags = "--headless --no-sandbox --disable-background-networking --remote-debugging-pipe";
        let mut command = Command::new("sh");
        command.arg("-c").arg(format!("exec chromium {flags} --user-data-dir=\"$0\" 3<&0 4>&1 >/dev/null 2>&1"));
        let mut child = command.arg(profile.path()).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let replies = BufReader::new(child.stdout.take().unwrap());
        let mut browser = Self { process: child, replies, session: json!(""), calls: 0, _profile: profile };
        let target = browser.call("Target.createTarget", json!({ "url": url }))["targetId"].take();
        let mut attached = browser.call("Target.attachToTarget", json!({ "targetId": target, "flatten": true }));
        browser.session = attached["sessionId"].take();
        browser
    }

    pub fn call(&mut self, method: &str, params: Value) -> Value {
        self.calls += 1;
        let call = json!({ "id": self.calls, "sessionId": self.session, "method": method, "params": params });
        write!(self.process.stdin.as_ref().unwrap(), "{call}\0").unwrap();
        let mut replies =
            self.replies.by_ref().split(0).map(|it| serde_json::from_slice::<Value>(&it.unwrap()).unwrap());
        replies.find(|reply| reply["id"] == self.calls).expect("chromium is installed")["result"].take()
    }

    pub fn evaluate(&mut self, expression: &str) -> Value {
        self.call("Runtime.evaluate", json!({ "expression": expression, "returnByValue": true }))["result"]["value"]
            .take()
    }

    /// With `SCREENSHOTS=FOLDER`, saves a picture of the whole page there.
    pub fn save_picture(&mut self, name: &str) {
        if let Ok(folder) = std::env::var("SCREENSHOTS") {
            let picture = self.call("Page.captureScreenshot", json!({ "captureBeyondViewport": true }));
            let picture = BASE64_STANDARD.decode(picture["data"].as_str().unwrap()).unwrap();
            std::fs::write(format!("{folder}/{name}.png"), picture).unwrap();
        }
    }

    #[track_caller]
    pub fn shows(&mut self, text: &str) {
        let began = Instant::now();
        loop {
            let shown = self.evaluate("document.body.innerText");
            if shown.as_str().is_some_and(|shown| shown.contains(text)) {
                return;
            }
            assert!(began.elapsed() < Duration::from_secs(120), "waited in vain for {text:?} in {shown}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
