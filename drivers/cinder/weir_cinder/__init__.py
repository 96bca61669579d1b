"""The OpenStack Cinder driver for Weir. Only `driver` needs Cinder, so the rest is tested without it."""
