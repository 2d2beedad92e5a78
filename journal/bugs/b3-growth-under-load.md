# B3: lookups fail while a hot topic grows and shrinks

**Found by** an earlier audit: `scenarios/growth-full.json` was 86% complete in its worst 10 s.

**Verdict: open.** The scenario needs many machines, and was not run again. No defect of its own was isolated. [B4](b4-cohort-stays-down.md) and
[N50](n50-member-never-catches-up.md) can contribute where peers share CPUs or have slow uplinks; neither fix was measured on it.
