# Draining a backlog

An overload's backlog keeps a window whose base is measured again in every period of 1.5 s. An outage's backlog gets all the room that new requests leave.
