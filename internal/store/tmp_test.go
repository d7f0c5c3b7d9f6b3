package store

import "fmt"

func dump(s *Store) {
	m := s.disk.db.Metrics()
	for i, l := range m.Levels {
		if l.TablesCount > 0 {
			fmt.Printf("L%d:%d/%dMB(%d) ", i, l.TablesCount, l.TablesSize>>20, l.Sublevels)
		}
	}
	fmt.Printf("blobs %d du %dMB ", m.BlobFiles.LiveCount, m.DiskSpaceUsage()>>20)
}
