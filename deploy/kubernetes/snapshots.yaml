# Apply this once the cluster has Kubernetes' snapshot controller, and its definitions.
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata:
  name: weir
driver: csi.weir
deletionPolicy: Delete
