package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"testing"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == childCommand {
		main()
		return
	}
	m.Run()
}

func TestSmallRunAccountsForEveryPeer(t *testing.T) {
	var output bytes.Buffer
	var result report
	err := runCommand([]string{"-peer-count=20", "-hourly-churn=1e-9", "-join=0s", "-duration=1s", "-output=" + t.TempDir()}, &output)
	if err := errors.Join(err, json.Unmarshal(output.Bytes(), &result)); err != nil {
		t.Fatal(err)
	}
	if joins := result.Operations["initial_join"]; joins.SuccessCount+joins.FailureCount != 20 || len(result.Authorities) != defaultAuthorityCount {
		t.Errorf("report=%s, expected 20 joins and %d authorities", &output, defaultAuthorityCount)
	}
}
