package packing

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"example.com/keyspace.git/internal/wire/codec"
)

var corpusDir = flag.String("corpus", "", "a directory that TestRecordCorpus in conformance/kubernetes has filled")

// BenchmarkCorpus packs the last third of each shard's writes, with a dictionary from the 4 MiB before them.
func BenchmarkCorpus(b *testing.B) {
	if *corpusDir == "" {
		b.Skip("needs -corpus")
	}
	for _, shard := range []string{"events", "pods", "leases"} {
		file, err := os.ReadFile(filepath.Join(*corpusDir, shard))
		if err != nil {
			b.Fatal(err)
		}
		var all, lessons []Sample
		for r := codec.NewReader(file); r.Len() > 0; {
			all = append(all, Sample{r.Bytes(), r.Bytes()})
		}
		later := all[len(all)*2/3:]
		for i, size := len(all)-len(later)-1, 0; i >= 0 && size < 4<<20; i-- {
			lessons, size = append(lessons, all[i]), size+len(all[i].Value)
		}
		set, packed := Set{Learn(lessons)}, make([][]byte, len(later))
		for i, s := range later {
			packed[i], _ = set[0].Pack(nil, s.Key, s.Value)
		}
		var room []byte
		b.Run(shard+"/pack", func(b *testing.B) {
			for i := 0; b.Loop(); i = (i + 1) % len(later) {
				room, _ = set[0].Pack(room[:0], later[i].Key, later[i].Value)
			}
			b.ReportMetric(float64((*Dictionary)(nil).PackedSize(later)/len(later)), "plain-B")
			b.ReportMetric(float64(set[0].PackedSize(later)/len(later)), "packed-B")
		})
		b.Run(shard+"/unpack", func(b *testing.B) {
			for i := 0; b.Loop(); i = (i + 1) % len(later) {
				if room, err = set.Unpack(room[:0], later[i].Key, packed[i]); err != nil && len(packed[i]) > 0 {
					b.Fatal(err)
				}
			}
		})
	}
}
