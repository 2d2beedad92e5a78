# Listing a large topic

Listing 30,000 providers took 400 ms in Go and 1,389 ms through the CLI. Profiles showed three causes: the CLI decoded its JSON
with reflection, it asked for small pages one after another, and each page was verified on few cores.

## JSON

Milliseconds for 30,000 providers, single runs on a busy machine:

| Library | Decode | Encode |
|---|---|---|
| `encoding/json` | 345 | 81 |
| its experimental version 2 | 130 | 42 |
| goccy/go-json | 57 | 72 |
| segmentio/encoding (chosen for the client) | 35 | 53 |

The server keeps `encoding/json`: its gain would be 30 ms, and it parses input from strangers.

## Pages

The CLI asks for the largest page while pages arrive within 200 ms, so a slow link stays far from the timeout. A page is verified in
batches of 63 records, each on its own core.

The benchmark used to include its own parsing of the CLI's output in the CLI's time. It no longer does, so part of the
difference to earlier tables is a change of method.

## With fewer servers

Two alternating runs of `BenchmarkOperations` with `-cohort-size 48`, on 6 cores of a busy machine, in milliseconds:

| | f1cdbf1 | after |
|---|---|---|
| List 30,000 in Go | 550, 649 | 595, 609 |
| through HTTP | 589, 991 | 692, 1,342 |
| through the CLI | 1,240, 1,077 | **2,406, 2,176** |
| Download their snapshot in Go | 2,442, 4,567 | **6,027, 6,145** |
| `topic` and `list --id` with `--genesis`, 10 providers | 30 to 33 | **39 to 50** |

We did not diagnose these regressions. For the CLI we suspect that the largest pages exceed the bandwidth budgets of so few servers.

With 160 seats on 32 cores, three alternating runs showed none of them above 10%. Listing 30,000 took 412 and then 319 ms in Go, and 1,301 and then 894 ms
through the CLI. Six of 70 medians were over 10% worse, the worst a sample through the CLI (35 and then 51 ms); the ranges of five overlap.
