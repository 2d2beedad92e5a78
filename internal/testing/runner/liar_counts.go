package runner

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/cohortnet/internal/testing/cluster"
)

func (c *Config) getLiarCountsPath(worker WorkerID) string {
	return filepath.Join(c.OutputDirectory, logDirectory, worker.String()+".liars.json")
}

// writeLiarCounts stores how many messages each behavior has affected in this process.
func (e *environment) writeLiarCounts(worker WorkerID) error {
	data, err := json.Marshal(e.testbed.Coalition.GetFaultCounts())
	if err != nil {
		return err
	}
	return os.WriteFile(e.getLiarCountsPath(worker), data, 0o600) // On a busy disk, a sync can outlast the shutdown timeout.
}

// sumLiarCounts writes the totals of all workers to liars.json.
func sumLiarCounts(config *Config) error {
	totals := map[string]uint64{}
	for _, worker := range append(config.listWorkers(RolePeer), config.listWorkers(RoleAuthority)...) {
		var counts map[string]uint64
		data, err := os.ReadFile(config.getLiarCountsPath(worker))
		if err == nil {
			err = json.Unmarshal(data, &counts)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // A killed worker leaves no file.
			return fmt.Errorf("read liar counts: worker=%s: %w", worker, err)
		}
		for behavior, count := range counts {
			totals[behavior] += count
		}
	}
	return cluster.WriteJSON(filepath.Join(config.OutputDirectory, "liars.json"), totals)
}
