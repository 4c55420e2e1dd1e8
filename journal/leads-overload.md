# Leads on overload

- **One shed request could keep a lane "overloaded" through a stall.** Dismissed by reading. The room is back at its largest one period after a single 503, and then the whole backlog is excused.
- **A query for subscribers can be displaced from a full lane.** True, by reading. Its coins are polled again, so a notice comes late and is not lost.
- **Half of the starved-links trials missed a bound.** Reproduced and mended: see [load-2](bugs/load-2-a-pause-excuses-a-backlog.md).
