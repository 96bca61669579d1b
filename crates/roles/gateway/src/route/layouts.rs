//! Keeps the layouts of a volume's extents true, although the news of a move may be lost or overtake a grant.

use weir_core::VolumeId;
use weir_engine::volume::Rectangle;
use weir_wire::types::Extent;

use super::Route;

impl Route {
    /// Takes the news of a move. One that concerns every volume which shares the extent names its `creator`.
    pub fn note_move(&self, creator: Option<VolumeId>, extent: &Extent) {
        self.may_have_overtaken_grant.set(true);
        if let Some(volume) = self.owned()
            && creator.is_none_or(|it| volume.extents.creator_of(extent.number) == it)
        {
            volume.extents.update(extent);
        }
    }

    pub fn note_replacement(&self, creator: VolumeId, rectangle: Rectangle, output: Option<&Extent>) {
        self.may_have_overtaken_grant.set(true);
        self.owned().inspect(|volume| volume.note_replacement(creator, rectangle, output));
    }

    pub fn doubt_layouts(&self) {
        self.may_have_overtaken_grant.set(true);
        self.doubts_layouts.set(true);
        self.cell.layouts_doubted.raise();
    }

    pub fn doubts_layouts(&self) -> bool {
        self.doubts_layouts.get()
    }

    pub async fn review_layouts(&self) {
        if self.doubts_layouts.take()
            && let Some(volume) = self.owned()
            && !volume.extents.refresh_all().await
        {
            self.doubts_layouts.set(true);
        }
    }
}
