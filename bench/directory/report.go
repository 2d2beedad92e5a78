package main

import (
	"encoding/json"
	"os"
	"slices"
	"time"
)

// operationLog holds the outcomes of one kind of operation. Durations count from the scheduled time.
type operationLog struct {
	Durations    []time.Duration
	FailureCount int
}

// measurement is the result of one task.
type measurement struct {
	Authority  *authorityUsage
	Operations map[string]operationLog
}

// operationSummary has the percentiles of the successful operations.
type operationSummary struct {
	SuccessCount int   `json:"success_count"`
	FailureCount int   `json:"failure_count"`
	P50Millis    int64 `json:"p50_ms"`
	P99Millis    int64 `json:"p99_ms"`
	MaxMillis    int64 `json:"max_ms"`
}

type report struct {
	OutputDirectory string                      `json:"output_directory"`
	Authorities     []*authorityUsage           `json:"authorities"`
	Operations      map[string]operationSummary `json:"operations"`
}

func (l operationLog) summarize() operationSummary {
	summary := operationSummary{SuccessCount: len(l.Durations), FailureCount: l.FailureCount}
	if sorted := slices.Sorted(slices.Values(l.Durations)); len(sorted) > 0 {
		summary.P50Millis = sorted[len(sorted)/2].Milliseconds()
		summary.P99Millis = sorted[len(sorted)*99/100].Milliseconds()
		summary.MaxMillis = sorted[len(sorted)-1].Milliseconds()
	}
	return summary
}

func buildReport(tasks []*task) (*report, error) {
	result := &report{OutputDirectory: tasks[0].OutputDirectory, Operations: make(map[string]operationSummary)}
	logs := make(map[string]operationLog)
	for _, t := range tasks {
		var measured measurement
		encoded, err := os.ReadFile(t.getPath(".json"))
		if err == nil {
			err = json.Unmarshal(encoded, &measured)
		}
		if err != nil {
			return nil, err
		}
		if t.IsAuthority {
			result.Authorities = append(result.Authorities, measured.Authority)
		}
		for name, log := range measured.Operations {
			logs[name] = operationLog{append(logs[name].Durations, log.Durations...), logs[name].FailureCount + log.FailureCount}
		}
	}
	for name, log := range logs {
		result.Operations[name] = log.summarize()
	}
	return result, nil
}
