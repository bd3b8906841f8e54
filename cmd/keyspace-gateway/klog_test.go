package main

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	auditapi "k8s.io/apiserver/pkg/apis/audit"
	"k8s.io/apiserver/pkg/audit"
	"k8s.io/klog/v2"
)

func TestAFloodOfLostRecordsDoesNotFloodTheLog(t *testing.T) {
	defer klog.ClearLogger()
	synctest.Test(t, func(t *testing.T) {
		var text strings.Builder
		limitLibraryLog(slog.New(slog.NewTextHandler(&text, nil)))
		for range 1000 {
			audit.HandlePluginError("log", errors.New("no space"), new(auditapi.Event))
			klog.ErrorS(errors.New("no key"), "failed to decrypt data")
		}
		lines := strings.Count(text.String(), "\n")
		if lines != libraryLinesAtOnce || !strings.Contains(text.String(), "no space") {
			t.Errorf("the log has %d lines:\n%s", lines, text.String())
		}
	})
}
