package history

import (
	"bufio"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
)

// IsGroundTruth reports whether events of this kind are needed to check the
// lookups of other processes. They are a small part of a history.
func (k Kind) IsGroundTruth() bool {
	return k == KindRun || k == KindIssued || k == KindSaved || k == KindPresence || k == KindIntent || k == KindOutage || k == KindFault
}

// MergeFiles writes all events of inputPaths to outputPath, which is
// compressed if it is named *.gz.
func MergeFiles(outputPath string, inputPaths []string) error {
	return copyEvents(outputPath, inputPaths, func(Kind) bool { return true })
}

// ExtractGroundTruth is MergeFiles restricted to the ground truth events.
func ExtractGroundTruth(outputPath string, inputPaths []string) error {
	return copyEvents(outputPath, inputPaths, Kind.IsGroundTruth)
}

// copyEvents writes through a temporary file, so outputPath may be an input.
func copyEvents(outputPath string, inputPaths []string, include func(Kind) bool) error {
	file, err := os.CreateTemp(filepath.Dir(outputPath), ".merge-*")
	if err != nil {
		return fmt.Errorf("merge histories: outputPath=%q: %w", outputPath, err)
	}
	if strings.HasSuffix(outputPath, gzipSuffix) {
		compressor := gzip.NewWriter(file)
		err = errors.Join(copyLines(compressor, inputPaths, include), compressor.Close())
	} else {
		err = copyLines(file, inputPaths, include)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), outputPath)
	}
	if err != nil {
		return fmt.Errorf("merge histories: outputPath=%q: %w", outputPath, errors.Join(err, os.Remove(file.Name())))
	}
	return nil
}

func copyLines(destination io.Writer, inputPaths []string, include func(Kind) bool) error {
	output := bufio.NewWriterSize(destination, ioBufferSize)
	if _, err := fmt.Fprintf(output, "{%q:%d}\n", KindVersion, FormatVersion); err != nil {
		return err
	}
	err := ScanFiles(inputPaths, func(line Line) error {
		if !include(line.Kind()) {
			return nil
		}
		_, err := output.Write(line)
		return errors.Join(err, output.WriteByte('\n'))
	})
	return errors.Join(err, output.Flush())
}
