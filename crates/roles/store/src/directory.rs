//! Who the other nodes are today.
//!
//! A store that replays an old stretch of the log has an old view, whose sequencers and peers may all be gone. So
//! it finds other nodes through the newest view that it has heard of, and uses that view for nothing else.

use crate::{Config, Context};
use std::collections::BTreeSet;
use tallow_protocol::{Member, NodeId, Role, View};

pub(crate) struct Directory {
    id: NodeId,
    view: View,
    /// From the configuration. They are kept until a leader has shown that `view` is current. Their addresses come first, since
    /// an empty or old disk may know only those of a region that is lost.
    contacts: Vec<Member>,
    /// Those that its driver refuses, as any view or the configuration has told it to.
    pub(crate) revoked: BTreeSet<NodeId>,
}

impl Directory {
    pub(crate) fn id(&self) -> NodeId {
        self.id
    }

    pub(crate) fn new(config: &Config, view: &View, cx: &mut Context) -> Self {
        let (contacts, revoked) = (config.contacts.clone(), config.revoked.clone());
        let mut directory = Self { id: config.id, view: view.clone(), contacts, revoked };
        directory.publish(cx);
        directory
    }

    pub(crate) fn view(&self) -> &View {
        &self.view
    }

    pub(crate) fn learn(&mut self, view: &View, cx: &mut Context) {
        if view.edition() > self.view.edition() && view.charter.bank == self.view.charter.bank {
            let moved = view.members != self.view.members
                || view.registry != self.view.registry
                || view.controls.switch != self.view.controls.switch;
            self.view.clone_from(view);
            if moved {
                self.publish(cx);
            }
        }
    }

    /// Adds contacts.
    pub(crate) fn meet(&mut self, nodes: Vec<Member>, cx: &mut Context) {
        for node in nodes {
            if self.members().all(|member| member.id != node.id) {
                self.contacts.push(node);
                self.publish(cx);
            }
        }
    }

    /// Goes by the view for the nodes that it lists, since a sequencer that is up to date has answered.
    pub(crate) fn trust_addresses(&mut self, cx: &mut Context) {
        if self.contacts.extract_if(.., |contact| self.view.member(contact.id).is_some()).count() > 0 {
            self.publish(cx);
        }
    }

    /// Forgets the configured contacts.
    pub(crate) fn confirm(&mut self, cx: &mut Context) {
        if !std::mem::take(&mut self.contacts).is_empty() {
            self.publish(cx);
        }
    }

    pub(crate) fn sequencers(&self) -> impl Iterator<Item = NodeId> {
        self.members().filter(|member| member.role == Role::Sequencer).map(|member| member.id)
    }

    /// Whether the node is in this store's zone.
    pub(crate) fn is_near(&self, node: NodeId) -> bool {
        let zone = |id| self.members().find(|member| member.id == id).map(|member| &member.zone);
        zone(node) == zone(self.id)
    }

    fn members(&self) -> impl Iterator<Item = &Member> {
        let contact = |id| self.contacts.iter().find(move |contact| contact.id == id);
        let listed = self.view.members.iter().map(move |member| contact(member.id).unwrap_or(member));
        listed.chain(self.contacts.iter().filter(|contact| self.view.member(contact.id).is_none()))
    }

    fn publish(&mut self, cx: &mut Context) {
        self.revoked.extend(&self.view.registry.access.revoked);
        cx.members = Some(self.members().cloned().collect());
        cx.access = Some(self.view.registry.access.clone());
        cx.switch.clone_from(&self.view.controls.switch);
    }
}
