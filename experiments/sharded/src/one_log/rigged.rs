//! Makes the first zone's sequencer the first leader, so that a fault can be aimed at it.

use std::time::Duration;
use tallow_protocol::message::peer::{Raft, Step};
use tallow_protocol::{Context, Event, Job, Machine, Message, Metrics, NodeId};

/// A sequencer that hears no other candidate until the load starts.
pub struct Rigged<M> {
    pub sequencer: M,
    pub until: Duration,
}

impl<M: Machine> Machine for Rigged<M> {
    type Job = M::Job;

    fn handle(&mut self, event: Event<<M::Job as Job>::Done>, cx: &mut Context<M::Job>) {
        match event {
            Event::Message(from, Message::Raft(Raft { step: Step::RequestVote { .. }, .. }))
                if from.node != NodeId(1) && cx.wall_clock < self.until => {}
            event => self.sequencer.handle(event, cx),
        }
    }

    fn flush(&mut self, cx: &mut Context<M::Job>) -> Duration {
        self.sequencer.flush(cx)
    }

    fn is_ready(&self) -> bool {
        self.sequencer.is_ready()
    }

    fn report(&self, metrics: &mut Metrics) {
        self.sequencer.report(metrics);
    }
}
