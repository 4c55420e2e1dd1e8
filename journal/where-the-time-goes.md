# Where the time goes at full size

## The question

The peak is 300,000 requests a second, which take the bank and its generators more than 32 cores. So one machine cannot say where a payment's time goes at that size, how far it is from what the
machines allow, or what gives way first above it. The smallest bank that can is the target's own with its third zone down: 64 cores, their stores, and one machine that founds the third zone.
