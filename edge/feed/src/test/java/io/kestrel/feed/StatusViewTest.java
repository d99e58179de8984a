package io.kestrel.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusViewTest {
    @Test
    void aSubscriberIsToldNothingBeforeMatchingHasAnswered() {
        List<Runnable> questions = new ArrayList<>();
        List<byte[]> updates = new ArrayList<>();
        ChannelView view = new StatusView(Books.LISTED, Books.empty(), questions::add, updates::add);
        assertThat(view.page(PageStart.START, 0)).isNull();

        questions.forEach(Runnable::run);

        assertThat(Wire.text(Wire.message(view.page(PageStart.START, 0))))
                .isEqualTo("{'type':'status','symbol':'A/B','state':'open','phase':'continuous'}");
        assertThat(updates).isEmpty();
    }
}
