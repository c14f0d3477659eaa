package overload

import _ "github.com/placewell/placewell/internal/testing/background" // These tests only compute.
