// Command sweep runs `go test` on package simulation with inexpensive, insecure signatures. It passes
// its arguments on:
//
//	go run ./internal/testing/simulation/sweep -run Seeds -v -seeds 10000
package main

import (
	"context"
	"log"
	"os"
	"os/exec"

	"example.com/cohortnet/internal/testing/overlay"
)

func main() {
	if err := runTests(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runTests(ctx context.Context, testArguments []string) error {
	overlayDirectory, err := os.MkdirTemp("", "cohortnet-sweep")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(overlayDirectory) }()
	overlayPath, err := overlay.Write(ctx, overlayDirectory, overlay.ListSweepEdits())
	if err != nil {
		return err
	}
	arguments := []string{"test", "-vet=off", "-timeout=0", "-overlay", overlayPath, "example.com/cohortnet/internal/testing/simulation"}
	command := exec.CommandContext(ctx, "go", append(arguments, testArguments...)...)
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	return command.Run()
}
