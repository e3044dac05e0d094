// Package birth tells when a file was created. A rename, a remount and a change of owner keep that time, and a copy gets a new one.
package birth
